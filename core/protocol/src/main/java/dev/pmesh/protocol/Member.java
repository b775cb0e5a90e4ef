package dev.pmesh.protocol;

/** A control node: the name in its certificate, and the {@code host:port} where it listens. */
public record Member(String name, String address) {}
