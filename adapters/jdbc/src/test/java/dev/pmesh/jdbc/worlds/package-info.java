/**
 * The two-world test. Two databases differ only in secret cells and get the same generated
 * statements through the guard, each beside a plain twin. {@code docs/testing.md} describes it.
 */
package dev.pmesh.jdbc.worlds;
