/**
 * Where bytes leave the process: the hand-over that fences a plain exit, and the agent's guards of
 * the sockets, files, standard streams and loggers that no adapter covers.
 */
package dev.pmesh.enforcer.exits;
