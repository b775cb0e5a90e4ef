package dev.pmesh.protocol.internal.link;

import io.grpc.Compressor;
import io.grpc.CompressorRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** For calls that ask for it. A policy of 25,000 tables is 3 MB of text, which mostly repeats. */
public final class QuickGzip implements Compressor {
  public static final String NAME = "gzip";

  private QuickGzip() {}

  static CompressorRegistry registry() {
    CompressorRegistry registry = CompressorRegistry.newEmptyInstance();
    registry.register(new QuickGzip());
    return registry;
  }

  @Override
  public String getMessageEncoding() {
    return NAME;
  }

  @Override
  public OutputStream compress(OutputStream out) throws IOException {
    return new Quick(out);
  }

  private static final class Quick extends GZIPOutputStream {
    Quick(OutputStream out) throws IOException {
      super(out, 8192);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
