package dev.pmesh.checker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import org.roaringbitmap.RoaringBitmap;

/**
 * Offsets of one partition, in a form that travels as JSON and merges exactly.
 *
 * @param entries how often an offset was added, repeats included
 * @param set the offsets, as a Roaring bitmap in Base64
 */
public record Offsets(long entries, String set) {
  static Offsets of(long entries, RoaringBitmap bitmap) {
    bitmap.runOptimize();
    ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(bytes);
    return new Offsets(entries, Base64.getEncoder().encodeToString(bytes.array()));
  }

  RoaringBitmap bitmap() {
    var bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(ByteBuffer.wrap(Base64.getDecoder().decode(set)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bitmap;
  }
}
