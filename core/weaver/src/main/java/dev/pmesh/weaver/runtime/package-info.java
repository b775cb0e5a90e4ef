/** Instruments a short list of named classes of the JDK and of libraries, with Byte Buddy. */
package dev.pmesh.weaver.runtime;
