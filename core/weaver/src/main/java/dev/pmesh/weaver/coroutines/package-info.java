/** Carries zones with Kotlin's coroutines, and labels through their channels and flows. */
package dev.pmesh.weaver.coroutines;
