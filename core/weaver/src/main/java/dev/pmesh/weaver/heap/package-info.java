/**
 * Read and write barriers, which carry labels through the heap. A write stamps its place with the
 * writer's label, and a read raises the reader by the stamp. See docs/heap.md.
 *
 * <p>{@code ClassWeaver} and the other weavers put calls of {@code Hooks} in the code. {@code
 * Dispatch} passes those to {@code Stamps}, or to the {@code Effect} of a call.
 */
package dev.pmesh.weaver.heap;
