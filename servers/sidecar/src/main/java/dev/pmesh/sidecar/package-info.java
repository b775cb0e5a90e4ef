/** The {@link dev.pmesh.sidecar.Sidecar}: an enforcer for a program that cannot have one inside. */
package dev.pmesh.sidecar;
