/** Labels meters, and checks their scrapes. */
package dev.pmesh.weaver.meters;
