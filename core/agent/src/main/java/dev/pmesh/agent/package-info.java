/**
 * The jar for {@code -javaagent}. The JVM puts it on the system class path, where an application's
 * nested jars are out of reach, so it depends on nothing. The weaver does the instrumenting.
 */
package dev.pmesh.agent;
