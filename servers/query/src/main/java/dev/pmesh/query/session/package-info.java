/** One client's conversation with the engine, on a thread of its own. Not API. */
package dev.pmesh.query.session;
