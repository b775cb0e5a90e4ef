/**
 * The agent's advice that carries zones to other threads, and labels with the values that requests
 * share through futures and caches.
 */
package dev.pmesh.enforcer.internal.carry;
