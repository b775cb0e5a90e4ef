/** What the enforcer, its Java agent and the adapters tell each other of work that is handed on. */
package dev.pmesh.enforcer.internal.carry;
