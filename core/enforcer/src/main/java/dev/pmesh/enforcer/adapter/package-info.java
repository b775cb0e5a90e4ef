/**
 * What an adapter is built on. It moves bytes, and leaves every rule to a {@link
 * dev.pmesh.enforcer.adapter.Link}, a {@link dev.pmesh.enforcer.adapter.Store} or an {@link
 * dev.pmesh.enforcer.adapter.Exit}. Start from {@link dev.pmesh.enforcer.Enforcer#boundary}.
 */
package dev.pmesh.enforcer.adapter;
