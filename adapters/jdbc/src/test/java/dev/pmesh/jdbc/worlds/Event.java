package dev.pmesh.jdbc.worlds;

/** A part of a seed's history. No transaction is open before or after it. */
sealed interface Event permits Migration, Scene {}
