/** Guards logs, the standard streams and the messages of exceptions. */
package dev.pmesh.weaver.logs;
