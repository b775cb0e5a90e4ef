/**
 * The Java agent's instrumentation: a runtime, and a package for each thing that it weaves. None of
 * it is for applications to call.
 */
package dev.pmesh.weaver;
