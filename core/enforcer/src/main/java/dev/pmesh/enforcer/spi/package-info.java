/** The seam between an enforcer and the control plane, which tests replace. */
package dev.pmesh.enforcer.spi;
