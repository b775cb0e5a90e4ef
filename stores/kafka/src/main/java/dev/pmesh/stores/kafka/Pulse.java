package dev.pmesh.stores.kafka;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * What a running node keeps telling its peers.
 *
 * @param suspects the nodes that it no longer hears, and itself while it is sick
 * @param logEnd the end of its KRaft log
 */
record Pulse(Set<Integer> suspects, long logEnd) {

  static Pulse read(DataInputStream in) throws IOException {
    Set<Integer> suspects = new HashSet<>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      suspects.add(in.readInt());
    }
    return new Pulse(suspects, in.readLong());
  }

  void write(DataOutputStream out) throws IOException {
    out.writeByte(suspects.size());
    for (int suspect : suspects) {
      out.writeInt(suspect);
    }
    out.writeLong(logEnd);
  }
}
