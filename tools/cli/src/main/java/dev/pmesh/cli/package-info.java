/** The {@code pmesh} command. Each subpackage holds one group of its subcommands. */
package dev.pmesh.cli;
