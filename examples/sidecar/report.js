// Prints the answer to a query, through node-postgres.
const { Client } = require('pg');

const database = new Client({ connectionString: process.env.DATABASE_URL });
database
  .connect()
  .then(() => database.query({ text: process.argv[2], values: process.argv.slice(3), rowMode: 'array' }))
  .then(({ rows }) => console.log(rows.join(' ')))
  .catch((error) => console.log(error.message))
  .finally(() => database.end());
