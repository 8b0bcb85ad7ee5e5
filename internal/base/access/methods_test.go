package access_test

// The tests of rights use the methods of the product.
import _ "github.com/curlew-grid/tierkv/internal/server/node"
