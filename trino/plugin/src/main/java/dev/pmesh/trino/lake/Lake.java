package dev.pmesh.trino.lake;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.inject.Inject;
import dev.pmesh.trino.query.Engine;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoFileSystemFactory;
import io.trino.plugin.iceberg.IcebergMetadata;
import io.trino.plugin.iceberg.IcebergTransactionManager;
import io.trino.plugin.iceberg.TypeConverter;
import io.trino.plugin.iceberg.catalog.TrinoCatalog;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.security.ConnectorIdentity;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeManager;
import java.lang.reflect.Field;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The parts of Trino's Iceberg connector that labels need, and the ledger of its tables. */
public final class Lake {
  // The connector shows no table's UUID, nor its field ids before it exists.
  private static final Field CATALOG = privateField("catalog");
  private static final Field TRANSACTION = privateField("transaction");

  private final String catalog;
  private final Supplier<Engine> engine;
  private final TypeManager types;
  private final Location labels;
  private final Supplier<Ledger> ledger;
  private @Nullable IcebergTransactionManager transactions;
  private @Nullable TrinoFileSystemFactory files;

  Lake(String catalog, Supplier<Engine> engine, TypeManager types, Location labels) {
    this.catalog = catalog;
    this.engine = engine;
    this.types = types;
    this.labels = labels;
    this.ledger = Suppliers.memoize(() -> new Ledger(engine().boundary(), files(), labels));
  }

  @Inject
  void take(IcebergTransactionManager stockTransactions, TrinoFileSystemFactory stockFiles) {
    transactions = stockTransactions;
    files = stockFiles;
  }

  private static Field privateField(String name) {
    try {
      Field field = IcebergMetadata.class.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("the plug-in was built for another version of Trino", e);
    }
  }

  String catalog() {
    return catalog;
  }

  Engine engine() {
    return engine.get();
  }

  Ledger ledger() {
    return ledger.get();
  }

  Unfinished unfinished() {
    return new Unfinished(files(), labels.appendPath("unfinished"));
  }

  private TrinoFileSystem files() {
    return requireNonNull(files).create(ConnectorIdentity.ofUser("pmesh"));
  }

  Type typeOf(NestedField field) {
    return TypeConverter.toTrinoType(field.type(), types);
  }

  TypeManager types() {
    return types;
  }

  CatalogSchemaTableName nameOf(SchemaTableName table) {
    return new CatalogSchemaTableName(catalog, table);
  }

  /** The table as the transaction sees it. */
  BaseTable load(
      ConnectorTransactionHandle transaction, ConnectorSession session, SchemaTableName name) {
    return ((TrinoCatalog) read(CATALOG, transaction, session)).loadTable(session, name);
  }

  /** The one that the transaction has begun to make or replace. */
  BaseTable beingMade(ConnectorTransactionHandle transaction, ConnectorSession session) {
    var table = ((Transaction) read(TRANSACTION, transaction, session)).table();
    return new BaseTable(
        ((org.apache.iceberg.HasTableOperations) table).operations(), table.name());
  }

  private Object read(
      Field field, ConnectorTransactionHandle transaction, ConnectorSession session) {
    try {
      return field.get(requireNonNull(transactions).get(transaction, session.getIdentity()));
    } catch (IllegalAccessException e) {
      throw new LinkageError("it was made accessible", e);
    }
  }
}
