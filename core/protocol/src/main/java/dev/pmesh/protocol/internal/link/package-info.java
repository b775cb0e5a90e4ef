/** Connections to control nodes, shared by enforcers, wardens and admin tools. */
package dev.pmesh.protocol.internal.link;
