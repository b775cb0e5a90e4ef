package dev.pmesh.sql;

import com.google.common.io.Resources;
import dev.pmesh.sql.ddl.DdlCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

final class Fixtures {
  static final Catalog CATALOG = DdlCatalog.parse(resource("schema.sql"));

  private Fixtures() {}

  static Analysis analyze(String sql) {
    return new Analyzer(CATALOG).analyze(sql);
  }

  static String resource(String name) {
    try {
      return Resources.toString(Resources.getResource(name), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
