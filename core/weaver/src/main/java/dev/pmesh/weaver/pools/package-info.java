/** Carries zones with the tasks of pools, schedulers and timers. */
package dev.pmesh.weaver.pools;
