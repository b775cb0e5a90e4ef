/**
 * The library that every service embeds.
 *
 * <p>Services use {@link dev.pmesh.enforcer.Enforcer}, {@link dev.pmesh.enforcer.Zone}, {@link
 * dev.pmesh.enforcer.Zones} and {@link dev.pmesh.enforcer.Sealed}. Adapters use {@link
 * dev.pmesh.enforcer.Gate}.
 */
package dev.pmesh.enforcer;
