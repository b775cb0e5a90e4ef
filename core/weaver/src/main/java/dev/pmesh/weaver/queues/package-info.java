/** Carries labels through concurrent queues and pipes. */
package dev.pmesh.weaver.queues;
