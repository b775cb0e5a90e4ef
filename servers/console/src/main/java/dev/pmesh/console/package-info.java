/** A control node's second port: the web page, the JSON API, metrics and health. */
package dev.pmesh.console;
