/** What roots and wardens share on the serving side: role checks, lease streams, the registry. */
package dev.pmesh.control.rpc;
