/** Guards the connections that have no adapter. */
package dev.pmesh.weaver.sockets;
